# A newcomer reads the manual of 0.9

This is a check of be6f1f21 by a reader who had only the manual, the changelog, `--help` and error messages. The reader was a model.
It ran on Python 3.11, over loopback, on five shared cores, so its times are not benchmarks.

## Installing

The README's example gave its answer after `pip install` from a clone, from a wheel and from a git URL. The tutorial's service, run twice, resumed from its last version.

`make demo` installed, but generated no text. Its download failed with "timeout is too large": the environment had `HF_HUB_ETAG_TIMEOUT=1500000000`,
which overflows in httpcore2 2.19.1. huggingface_hub 2.10.0 fails in the same way without Oarlock.

## A service from the manual

The service streamed 40 tokens to each of six clients, from sessions of four workers on six agents, with a record in a folder. Clients recomputed every token from its version's weights.
It ran four times: with one replica, with two, with a standby and with a shadow. Each run had these events:

| Event | Outcome |
|---|---|
| Updates from checkpoints and from a saved value | No answer mixed versions. |
| SIGKILL of a worker, and then of an agent | Every answer went on, after at most 4.5 s. |
| SIGKILL of the controller, with the newest checkpoint deleted | The next program served that version. |
| SIGKILL of the controller and all agents, with weights from a saved value | The same |
| SIGKILL of the controller 0.4 s into an update | The next program served the last confirmed version. |

Of 14,977 tokens, none was wrong, out of order, or from weights older than the last update that had returned. Only a controller's death cut answers short.

## What confused the reader

| Confusion | The manual now says |
|---|---|
| It advised loading the first weights with an update. Done at every start, that replaces the recorded weights with the first ones, with no warning. | To do so only if the model has none |
| It promised a second session if open blocks hold up an update of one replica. That happens only if another request waits. Beside one long stream, the update raised `Overdue` after `retire_timeout_s`. With short requests too, it took 1 s. | The condition |
| That stream polled `is_serving`, which stayed true while the update waited. With two replicas, the update waited for `retire_timeout_s`, and ejected the stream's replica. | That a waiting update leaves it true |
| Nothing said how to stream, or how a request learns its version. `version=` is only a label. | Both, in the tutorial |
| In the tutorial, `new` looked like `swap`'s argument. | That `push` gets it |
| Most examples of `status`, `logs` and `release` lacked `--hosts`. | Which hosts they ask |
| `oarlock up` keeps no durable saves, and no page showed how to start local agents one by one. | The command |
| "It needs neither" had to be read twice. | "Neither variable" |

## The examples of 0.8.0

Of its 20 Python examples, 19 ran unchanged, but for the store's port. The first in `collectives.md` raises `MessageRefused`, since its two stages are in no step.
The error gives the remedy, as does the changelog under "Steps and streams".

Its TLS commands, `oarlock run` and a smaller `oarlock bench serve` worked too. The chat server and its client, GPT-2, vLLM, the chaos runs, the Prometheus file and the other benchmarks were not run.
