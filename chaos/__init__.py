"""Strikes real sessions with faults, records what everyone saw, and checks that against the promises.

It uses only Oarlock's public API, and judges only by what docs/ promises.
"""
