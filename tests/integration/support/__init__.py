"""What the integration tests and the fault harness share."""
