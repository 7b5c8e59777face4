# A tensor's gradient stays behind

**Found by** an audit of the manual's caveats, run by a model.

**How it shows.** A parameter with a gradient of 1 is sent to a worker, whose backward pass adds 1. The gradient there is 1, not 2.

**Cause.** Like torch's own pickling, the codec sends the values and `requires_grad` only.

**Why it is open.** 0.7.0's manual says that gradients do not travel. A program that runs a trial pass on the controller, and then sends its model, relies on that: a gradient that came along would be added to the workers' first step, which is a new wrong answer.
A refusal would stop each fetch and save of a model after `optimizer.step()`. Nothing in a tensor says whether its gradient is still wanted. Neither change was made.

**Closed in 0.9.0,** where [the gradient travels](a-tensor-travels-with-its-gradient.md), with an upgrade step.
