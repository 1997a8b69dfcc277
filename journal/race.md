# A fair race against OVN

## The question for separate machines

On one machine of 32 cores, only 20 hypervisors can each have a core, and no tenant of the first race spanned over four. How do the two compare
when tenants span up to 100 hypervisors, each with a core of its own, and where does Tern's time go then? That takes 100 machines of one core, three for the
controllers and a client. The rows for 20 hypervisors run there too, since the one machine at hand had a load average of 60 to 150.
