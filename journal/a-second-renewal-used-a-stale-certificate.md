# A second renewal fell back on the first certificate

- **Found by** an independent check of the operator's tools, run by a model.
- **How it showed.** After a change of authority, the next renewal's new key made every start on that host fail until its certificate came. With `preload`, so did a first renewal.
- **Cause.** Each process remembered the last pair that it had happened to load. A template never loaded again, and a new one had none.
- **Fix.** Agents and tunnels look at the files several times a second, other processes at each connection, and the agent gives each relay its pair.
- **Test.** `test_a_second_renewal_falls_back_on_the_latest_pair` in tests/io/test_tls_renewal.py.
