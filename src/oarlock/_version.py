"""The version that every handshake compares."""

VERSION = "0.9.0"
