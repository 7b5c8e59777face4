# Processes went back to old certificates

**Found by** an independent check of TLS, run by a model.

**How it showed.** The authority was changed while `oarlock store` got no connection. Later `ca.crt` went missing, and the store trusted the removed authority again: a client that had been shut out wrote a key.
And a worker that dialled in the middle of a second renewal presented its first certificate, long expired, which ended the session. A test showed the same of a session's own store, and of an idle client.

**Cause.** Only agents, and controllers with an open session, read the folder on a timer. Every other process remembered the files of its last connection.

**Fix.** Every process follows the folder: agents, relays and stores on their loops, and any other on a thread, from its first dial or local agent. That thread belongs to the process, and outlives its sessions. Three more ways back are closed:

- A reading is dated by its start, so a slow one cannot replace the result of a later one.
- A worker whose other stream kept the GIL for 0.6 s took that for a stalled disk, and dialled with its old files. An independent check of the store, run by a model, found that. A wait now counts its polls, and not the time.
- A process that was paused has followed nothing. If it has not read the folder for 10 s and then finds no usable `ca.crt`, it forgets its authority. A shorter limit would end sessions that survive their pause.

**Tests.** tests/io/test_tls_following.py.

**Cost.** Under TLS, each worker, controller and client has a thread that wakes twice a second for the rest of its life. After a pause of 10 s, a missing `ca.crt` refuses new connections.
