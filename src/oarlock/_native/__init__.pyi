"""The native module. Each stub here documents the file of the same name in ../native."""

# ruff: noqa: F403
from oarlock._native.assignments import *
from oarlock._native.calls import *
from oarlock._native.chunks import *
from oarlock._native.counters import *
from oarlock._native.ending_threads import *
from oarlock._native.exit_status import *
from oarlock._native.file_runs import *
from oarlock._native.frame_parser import *
from oarlock._native.frames import *
from oarlock._native.functions import *
from oarlock._native.heartbeat import *
from oarlock._native.kernels import *
from oarlock._native.last_reference import *
from oarlock._native.open_files import *
from oarlock._native.p2p_ring import *
from oarlock._native.packing import *
from oarlock._native.plan import *
from oarlock._native.quiet_write import *
from oarlock._native.ring import *
from oarlock._native.rounds import *
from oarlock._native.script_exit import *
from oarlock._native.socket_exchange import *
from oarlock._native.stacks import *
from oarlock._native.stopwatch import *
from oarlock._native.waiting import *
