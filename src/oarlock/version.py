"""The version that every handshake compares."""

VERSION = "0.1.0"
