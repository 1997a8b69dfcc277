package dev.tern.node;

import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * What a node's certificate says of it.
 *
 * @param name the subject's common name
 * @param input whether its organisational unit is {@link #INPUT_UNIT}. Version 0.1.0 wrote none.
 */
public record Identity(String name, boolean input) {
  public static final String INPUT_UNIT = "input";

  static Identity of(SSLSession session) {
    try {
      List<Rdn> subject = new LdapName(session.getPeerPrincipal().getName()).getRdns();
      return new Identity(value(subject, "CN"), value(subject, "OU").equals(INPUT_UNIT));
    } catch (SSLPeerUnverifiedException | InvalidNameException e) {
      throw new ProtocolException("the peer's certificate names no one: " + e.getMessage());
    }
  }

  private static String value(List<Rdn> subject, String type) {
    return subject.stream()
        .filter(part -> part.getType().equals(type))
        .map(part -> part.getValue().toString())
        .findFirst()
        .orElse("");
  }
}
