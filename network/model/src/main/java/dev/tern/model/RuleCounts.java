package dev.tern.model;

/**
 * How many rules each kind of resource compiles to, for sizing work before it is done.
 *
 * @param base on every switch
 * @param portShared for a bound port, on every switch of its tenant
 * @param portLocal for a bound port, on its own switch
 * @param onePort for an entry of a security group that names one port, or all
 * @param anyRange for one that names a range, at the most
 */
public record RuleCounts(
    int base, int portShared, int portLocal, int subnet, int route, int onePort, int anyRange) {

  /** For an entry of a security group, on each switch with a member. */
  public int entry(int portMin, int portMax) {
    return portMin == 0 && portMax == SecurityGroup.Rule.LAST_PORT
        ? onePort
        : Math.min(anyRange, (portMax - portMin + 1) * onePort);
  }
}
