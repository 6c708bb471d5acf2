# Lookups of lost names delayed those of healthy nodes

- **Found by:** a tester, which is a model.
- **How it showed:** Running nodes were not healthy for 20 to 100 s.
- **Cause:** All connections of a lane shared Asio's one resolver thread.
- **Fix:** Each name has its own [background lookup](name-server-outage-stops-cluster.md).
- **Test:** `test_lost_names_delay_no_other_lookup` in `test_host_names.py`.
- **Cost:** One thread for each name whose lookup is running.
