# Wide sessions in a full fleet

## The question for real machines

On 12 busy cores, 32 sessions on 160 agents took 31 s to serve and 18 s to recover, and a start of 144 workers timed out. Is that the crowding, or the design?
And does `oarlock bench fleet` work when its agents and controllers are on several machines, of which one is killed and another cut off? One machine cannot show either.
Ten can, with as many agents on each core as 5,000 hosts have on 64 machines of 8 cores.

At 100 commands a second, the ten were saturated, and no wide session started. That leaves a second question: with the start mended, and a lighter load, how many agents can a core carry?
