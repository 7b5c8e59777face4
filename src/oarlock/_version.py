"""The version that every handshake compares."""

VERSION = "0.6.0"
