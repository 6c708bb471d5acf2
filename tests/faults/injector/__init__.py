"""Runs a cluster on simulated machines of this host, and injects faults. Requires root."""
