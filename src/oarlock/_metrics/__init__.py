"""Metrics of serving, which an agent and a controller keep and show in the same way."""
