"""Concurrent clients that run the real commands against any cluster and record a history."""
