package dev.tern.node;

import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * What a node's certificate says of it.
 *
 * @param name the subject's common name
 * @param input whether its organisational unit is {@link #INPUT_UNIT}. Version 0.1.0 wrote none.
 */
public record Identity(String name, boolean input, Instant expires) {
  public static final String INPUT_UNIT = "input";

  /** Of the other end. */
  public static Identity of(SSLSession session) {
    try {
      return of((X509Certificate) session.getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException e) {
      throw new ProtocolException("the peer's certificate names no one: " + e.getMessage());
    }
  }

  static Identity of(X509Certificate certificate) {
    try {
      List<Rdn> subject = new LdapName(certificate.getSubjectX500Principal().getName()).getRdns();
      return new Identity(
          value(subject, "CN"),
          value(subject, "OU").equals(INPUT_UNIT),
          certificate.getNotAfter().toInstant());
    } catch (InvalidNameException e) {
      throw new ProtocolException("the certificate names no one: " + e.getMessage());
    }
  }

  /**
   * Why the other end of a link is not the named switch, or null if it is. Without TLS, only its
   * datapath id can tell.
   */
  public static @Nullable String notSwitch(Link link, String name) {
    Identity holder = link.peer();
    return holder == null || holder.name.equals(name)
        ? null
        : "its certificate is that of %s; make its own with 'tern certs --switch %s'"
            .formatted(holder.name, name);
  }

  private static String value(List<Rdn> subject, String type) {
    return subject.stream()
        .filter(part -> part.getType().equals(type))
        .map(part -> part.getValue().toString())
        .findFirst()
        .orElse("");
  }
}
