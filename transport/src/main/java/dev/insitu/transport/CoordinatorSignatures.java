package dev.insitu.transport;

import dev.insitu.host.Reloaded;
import dev.insitu.host.config.PrivateKeys;
import dev.insitu.host.config.TlsFiles;
import dev.insitu.protocol.cluster.Topology;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Signs with the key that a coordinator has for its links. A signature comes with the signer's
 * chain of certificates, so it can be checked after that machine has been replaced, and whatever
 * the date is by then.
 */
public final class CoordinatorSignatures {

  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorSignatures.class);

  private static final int LONGEST_CHAIN = 6;

  private final long authority;
  private final PrivateKey key;
  private final X509Certificate certificate;
  private final List<X509Certificate> chain;
  private final List<X509Certificate> authorities;
  private final Supplier<Topology> topology;
  private final Map<String, Boolean> lapsedBySigner = new ConcurrentHashMap<>();

  public CoordinatorSignatures(TlsFiles files, Supplier<Topology> topology) throws IOException {
    this.topology = topology;
    try {
      key = PrivateKeys.read(files.key());
      chain = List.of(LinkSecurity.readCertificates(files.certificate()));
      certificate = chain.get(0);
      authorities = List.of(LinkSecurity.readCertificates(files.authority()));
    } catch (GeneralSecurityException unusable) {
      throw new IOException("can't sign with the key " + files.key(), unusable);
    }
    CRC32C checksum = new CRC32C();
    authorityOf(chain).ifPresent(issuer -> checksum.update(issuer.getPublicKey().getEncoded()));
    authority = checksum.getValue() + 1;
  }

  /** Takes up changed files when the links do, so that no retired key goes on signing. */
  public static Reloaded<CoordinatorSignatures> follow(TlsFiles files, Supplier<Topology> topology)
      throws IOException {
    return CertificateCheck.follow(files, () -> new CoordinatorSignatures(files, topology));
  }

  public long authority() {
    return authority;
  }

  /** The content must begin with its purpose, so that it passes for nothing else. */
  public String sign(byte[] content) {
    try {
      Signature signature = Signature.getInstance(algorithmFor(certificate));
      signature.initSign(key);
      signature.update(content);
      Base64.Encoder base64 = Base64.getEncoder();
      ByteArrayOutputStream encoded = new ByteArrayOutputStream();
      for (X509Certificate link : chain) {
        encoded.writeBytes(link.getEncoded());
      }
      return base64.encodeToString(encoded.toByteArray())
          + " "
          + base64.encodeToString(signature.sign());
    } catch (GeneralSecurityException unsupported) {
      throw new IllegalStateException("this Java can't sign with the node's key", unsupported);
    }
  }

  /** 32 bytes that only the holder of this key can work out, and that tell nothing of it. */
  public byte[] secretFor(String purpose) {
    try {
      Mac derivation = Mac.getInstance("HmacSHA256");
      derivation.init(new SecretKeySpec(key.getEncoded(), derivation.getAlgorithm()));
      return derivation.doFinal(purpose.getBytes(StandardCharsets.UTF_8));
    } catch (GeneralSecurityException unsupported) {
      throw new IllegalStateException("this Java lacks HMAC", unsupported);
    }
  }

  public boolean isGenuine(byte[] content, String signed) {
    String[] parts = signed.split(" ", 3);
    if (parts.length != 2) {
      return false;
    }
    try {
      List<X509Certificate> shown = chainIn(parts[0]);
      if (shown.isEmpty()) {
        return false;
      }
      X509Certificate signer = shown.get(0);
      if (authorityOf(shown).isEmpty()) {
        LOG.error(
            "Another node has rules or tokens that this one lacks, but their signature is from an unknown authority. A site with such rules can't be heard."
                + " If the authority was changed, add the old one's certificate to authority.pem on the coordinators, and restart them.");
        return false;
      }
      if (!isCoordinator(LinkSecurity.nameIn(signer))) {
        return false;
      }
      Signature signature = Signature.getInstance(algorithmFor(signer));
      signature.initVerify(signer.getPublicKey());
      signature.update(content);
      return signature.verify(Base64.getDecoder().decode(parts[1]));
    } catch (GeneralSecurityException | IOException | IllegalArgumentException forged) {
      return false;
    }
  }

  /**
   * Whether a signature is from an authority that this node trusts no more. Ask only about those
   * that it holds, as it remembers each signer.
   */
  public boolean hasLapsed(String signed) {
    return lapsedBySigner.computeIfAbsent(
        signed.split(" ", 2)[0],
        signer -> {
          try {
            List<X509Certificate> shown = chainIn(signer);
            return shown.isEmpty() || authorityOf(shown).isEmpty();
          } catch (GeneralSecurityException | IllegalArgumentException unreadable) {
            return true;
          }
        });
  }

  private static List<X509Certificate> chainIn(String base64) throws GeneralSecurityException {
    return CertificateFactory.getInstance("X.509")
        .generateCertificates(new ByteArrayInputStream(Base64.getDecoder().decode(base64)))
        .stream()
        .limit(LONGEST_CHAIN)
        .map(X509Certificate.class::cast)
        .toList();
  }

  /**
   * The trusted authority above a chain's first certificate. The JDK's PKIX check won't do, as it
   * can't ignore dates. This node's own chain fills gaps, since signatures up to 0.4.0 have only
   * the signer's certificate.
   */
  private Optional<X509Certificate> authorityOf(List<X509Certificate> shown) {
    List<X509Certificate> reached = shown.subList(0, 1);
    for (int depth = 0; depth < LONGEST_CHAIN; depth++) {
      Optional<X509Certificate> trusted = issuersOf(reached, authorities.stream()).findFirst();
      if (trusted.isPresent()) {
        return trusted;
      }
      int below = depth;
      // Only an authority may issue, or any member could certify itself as a coordinator.
      reached =
          issuersOf(
                  reached,
                  Stream.concat(shown.stream(), chain.stream())
                      .distinct()
                      .filter(it -> it.getBasicConstraints() >= below))
              .toList();
    }
    return Optional.empty();
  }

  private static Stream<X509Certificate> issuersOf(
      List<X509Certificate> issued, Stream<X509Certificate> candidates) {
    return candidates.filter(issuer -> issued.stream().anyMatch(it -> hasIssued(issuer, it)));
  }

  /** The signer may have been removed since. No site's member is ever given such a name. */
  private boolean isCoordinator(String name) {
    Topology now = topology.get();
    return now.coordinators().contains(name)
        || name.matches("c[0-9]+") && Topology.indexOf(now.sites(), name) < 0;
  }

  private static boolean hasIssued(X509Certificate authority, X509Certificate issued) {
    try {
      issued.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException foreign) {
      return false;
    }
  }

  private static String algorithmFor(X509Certificate signer) {
    return signer.getPublicKey().getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA";
  }
}
