# Addresses and host files

## The problem

Small programs, run as a new user would, showed that `127.000.000.010` started workers on 127.0.0.8, that a name whose first address dropped packets
was unreachable, that `[::]` served no IPv4, and that `host slots=N` was refused. Each place that listened or dialled had its own few lines.
`_io/addresses.py` now has the only copy.

## Dialling

| Option | Outcome |
|---|---|
| `socket.create_connection` | Not built. It tries addresses in turn and calls no watch, so one silent address uses up a probe's 3 s. |
| asyncio's Happy Eyeballs | Not built. It needs an event loop, and a thread to resolve; agents and relays have no threads. |
| A race in one `poll` | Chosen. A session on a name with a silent first address started in 0.4 s. |

The race is won by the first byte of the greeting, not by the TCP handshake, because a port forwarder accepts and then hangs up. All addresses start
within 0.25 s, however many there are, so no deadline had to change. A reservation then keeps its address: later connections pay no head start, and
cannot reach another agent behind the same name.

The host is given to `getaddrinfo` as bytes. Given a string, Python imports the IDNA codec, and if that fails for want of a descriptor it remembers the failure.

A zone such as `%eth0` is true on one host only, and Python's `getpeername` drops it. So a link-local address travels without one, and is raced over all interfaces.

## Misread numbers

Reading `010` as decimal would suit inventories, but `ping` and `ssh` on the same machine read it as octal. So it is refused, as `ipaddress` does.
The check comes after IDNA, which turns full-width digits into ASCII.

## `slots=N`

| Option | Outcome |
|---|---|
| Ignore it | Placement uses the fewest hosts, so two lines of `slots=4` and 8 workers would silently put all 8 on one large host. |
| Let it set the agent's slots | A controller's file would overrule the host's operator. |
| A cap for each session | Chosen. A job that fills its file gets MPI's layout, and agents still own their slots. |

The cap rides on a subclass of `str`, so that it survives a program's filtering of `hosts_from_env()`. The first version forgot that msgspec
refuses such a subclass: a push failed when a capped host outside the session held the shard.

## One agent under two names

Comparing resolved addresses fails for a host with two interfaces. Instead the handshake's answer carries a random identity of the process.
