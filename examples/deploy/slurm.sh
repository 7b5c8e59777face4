#!/bin/bash
#SBATCH --nodes=2 --ntasks-per-node=1 --cpus-per-task=8 --no-kill
#
# Runs an agent on each node, and the controller on the first. The job's own secret and port keep it apart from
# other jobs. serve.py passes hosts=oarlock.hosts_from_env(). It may start before the agents, so give its session
# placement_timeout_s=60, or use a Supervisor. To survive the loss of a node, ask for one more than it needs.
# Saved values are of use only to this job, so they go to each node's scratch disk. Release them, or they stay
# there, and the agents wait until Slurm kills them.
set -eu
port=$((20000 + SLURM_JOB_ID % 10000))
OARLOCK_TOKEN=$(python -c 'import secrets; print(secrets.token_hex(32))')
OARLOCK_HOSTS=$(scontrol show hostnames "$SLURM_JOB_NODELIST" | sed "s/$/:$port/")
OARLOCK_TLS=$HOME/.config/oarlock/tls  # The folder that docs/security.md makes, on a shared file system.
export OARLOCK_TOKEN OARLOCK_HOSTS OARLOCK_TLS

srun --no-kill --kill-on-bad-exit=0 --cpus-per-task="$SLURM_CPUS_PER_TASK" \
    oarlock agent --listen "0.0.0.0:$port" --slots "$SLURM_CPUS_PER_TASK" \
    --state-dir "${TMPDIR:-/tmp}/oarlock-$SLURM_JOB_ID" &
python serve.py
