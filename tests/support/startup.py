"""Gets a test's faults into relays and stores, which run no module of `preload`."""


def at_startup(folder, source):
    """Variables with which a template runs `source` once it has imported Oarlock."""
    (folder / "sitecustomize.py").write_text(f"""if True:
        import gc, sys
        def enable(usual=gc.enable):
            usual()
            if "oarlock._host.template" in sys.modules:
                gc.enable = usual
                exec({source!r}, {{}})
        gc.enable = enable
    """)
    return {"PYTHONPATH": str(folder)}
