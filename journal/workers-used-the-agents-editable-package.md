# Workers ran the agent's checkout of a package

**Found by.** An independent check of the operator's tools, run by a model.

**How it showed.** Agent and controller each had a virtual environment with `pip install -e .` of their own checkout. Workers
silently ran the agent's.

**Cause.** Such an installation is an import hook that a `.pth` file installs. The template ran the agent's `.pth` files, and only
replaced `sys.path`.

**Fix.** Where the host has the controller's environment, and that is not the agent's, the template starts again with `-S` and
runs the controller's `.pth` files. A change to one makes it stale.

**A first version** took any missing `site-packages` on the controller's path for a missing environment, even one that the controller lacked too. A second
check of the operator's tools, run by a model, got the agent's package that way. Now only the folders whose `.pth` files ran must exist.

**Test.** `tests/host/test_places.py`: `test_workers_have_the_controllers_import_hooks_and_not_the_agents`.
