"""The version that every handshake compares."""

VERSION = "0.7.0"
