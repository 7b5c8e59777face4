"""The version that every handshake compares."""

VERSION = "0.5.0"
