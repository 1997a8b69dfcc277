package dev.tern.consensus.gate;

/**
 * What a member last noted outside its data folder, since its machine booted.
 *
 * @param complete false if the member may since have promised more, while it was catching up
 */
public record BootNote(Promises promises, boolean complete) {
  public boolean vouchesFor(Promises disk) {
    return complete && disk.keep(promises);
  }
}
