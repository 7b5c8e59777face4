"""The version that every handshake compares."""

VERSION = "0.3.0"
