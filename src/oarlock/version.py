"""The version that every handshake compares."""

VERSION = "0.2.0"
