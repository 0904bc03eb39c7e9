package dev.tidemark.server.config;

import dev.tidemark.server.command.CommandException;
import dev.tidemark.server.command.ExitCode;
import dev.tidemark.transport.tls.CertificateRoles;
import dev.tidemark.transport.tls.Pem;
import dev.tidemark.transport.tls.Role;
import dev.tidemark.transport.tls.TlsCredentials;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * A cluster's own certificate authority, stored as {@code ca.crt} and {@code ca.key}. P-256 keys.
 */
public final class CertificateAuthority {
  public static final Duration DEFAULT_VALIDITY = Duration.ofDays(5 * 365);

  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
  static final Duration CLOCK_SKEW = Duration.ofDays(1);
  private static final String KEY_FILE = "ca.key";
  private static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

  private final Path directory;

  /** Refers to an authority that {@link #create} has made. */
  public CertificateAuthority(Path directory) {
    this.directory = directory;
  }

  /** Creates an authority, and never replaces one. */
  public static CertificateAuthority create(Path directory) throws IOException {
    checkNoAuthority(directory);
    try {
      KeyPair keys = generateKeyPair();
      X500Name name = new X500Name("CN=Tidemark authority " + UUID.randomUUID());
      X509v3CertificateBuilder certificate =
          startCertificate(name, name, keys.getPublic(), Instant.now().plus(AUTHORITY_VALIDITY))
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
      PrivateFiles.createDirectoryIfMissing(directory);
      PrivateFiles.writeText(
          directory.resolve(TlsCredentials.AUTHORITIES_FILE),
          signCertificate(certificate, keys.getPrivate()));
      PrivateFiles.writeText(directory.resolve(KEY_FILE), formatKey(keys));
      return new CertificateAuthority(directory);
    } catch (GeneralSecurityException | OperatorCreationException failure) {
      throw new IOException(
          "cannot create a certificate authority: " + failure.getMessage(), failure);
    }
  }

  /** Copies this authority into the new {@code targetDirectory}. */
  public CertificateAuthority copyTo(Path targetDirectory) throws IOException {
    String certificate = Files.readString(directory.resolve(TlsCredentials.AUTHORITIES_FILE));
    String key = Files.readString(directory.resolve(KEY_FILE));
    checkNoAuthority(targetDirectory);
    PrivateFiles.createDirectoryIfMissing(targetDirectory);
    PrivateFiles.writeText(targetDirectory.resolve(TlsCredentials.AUTHORITIES_FILE), certificate);
    PrivateFiles.writeText(targetDirectory.resolve(KEY_FILE), key);
    return new CertificateAuthority(targetDirectory);
  }

  /**
   * Refuses this authority unless {@code ca.crt} in {@code certificateDirectory} lists it and its
   * key matches.
   */
  public void checkIsTrustedBy(Path certificateDirectory) throws IOException {
    Path authorityFile = directory.resolve(TlsCredentials.AUTHORITIES_FILE);
    Path trustedFile = certificateDirectory.resolve(TlsCredentials.AUTHORITIES_FILE);
    if (Collections.disjoint(readCertificates(authorityFile), readCertificates(trustedFile))) {
      throw new CommandException(
          ExitCode.USAGE,
          "%s does not list the authority in %s. Put the cluster's current authority there; nothing was changed"
              .formatted(trustedFile, directory));
    }
    var _ = readMatchingKey(readCertificates(authorityFile).getFirst());
  }

  private static List<X509Certificate> readCertificates(Path file) throws IOException {
    try {
      return List.of(Pem.parseCertificates(Files.readString(file)));
    } catch (GeneralSecurityException invalid) {
      throw new CommandException(ExitCode.USAGE, file + ": " + invalid.getMessage(), invalid);
    }
  }

  private static void checkNoAuthority(Path directory) {
    if (Files.exists(directory.resolve(KEY_FILE))) {
      throw new CommandException(
          ExitCode.IN_USE, directory + " already holds a certificate authority");
    }
  }

  /**
   * Writes a new key and certificate into {@code outputDirectory}, and adds this authority to those
   * that the directory already trusts.
   *
   * @param hosts the names and IP addresses under which a server is reached; empty for other roles
   */
  public void issueCertificate(
      Path outputDirectory, Role role, String commonName, List<String> hosts, Instant expiry)
      throws IOException {
    String authorityText = Files.readString(directory.resolve(TlsCredentials.AUTHORITIES_FILE));
    try {
      X509Certificate authority = Pem.parseCertificates(authorityText)[0];
      PrivateKey authorityKey = readMatchingKey(authority);
      KeyPair keys = generateKeyPair();
      X500Name subject =
          new X500NameBuilder()
              .addRDN(BCStyle.OU, CertificateRoles.formatUnit(role))
              // A String would be parsed: a leading # or backslash is syntax.
              .addRDN(BCStyle.CN, new DERUTF8String(commonName))
              .build();
      X509v3CertificateBuilder certificate =
          startCertificate(
                  X500Name.getInstance(authority.getSubjectX500Principal().getEncoded()),
                  subject,
                  keys.getPublic(),
                  expiry)
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils()
                      .createAuthorityKeyIdentifier(authority.getPublicKey()))
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, getKeyPurposes(role));
      if (!hosts.isEmpty()) {
        certificate.addExtension(
            Extension.subjectAlternativeName, false, createAlternativeNames(hosts));
      }
      String certificateText = signCertificate(certificate, authorityKey);
      PrivateFiles.createDirectoryIfMissing(outputDirectory);
      recordReplacedCertificate(outputDirectory);
      Path trustedFile = outputDirectory.resolve(TlsCredentials.AUTHORITIES_FILE);
      String trusted =
          Files.exists(trustedFile) ? Files.readString(trustedFile).strip() + "\n" : "";
      PrivateFiles.writeText(
          trustedFile, trusted.contains(authorityText) ? trusted : trusted + authorityText);
      PrivateFiles.writeText(outputDirectory.resolve(TlsCredentials.KEY_FILE), formatKey(keys));
      PrivateFiles.writeText(
          outputDirectory.resolve(TlsCredentials.CERTIFICATE_FILE), certificateText);
    } catch (GeneralSecurityException | OperatorCreationException failure) {
      throw createUnusableAuthorityError(failure);
    }
  }

  private static void recordReplacedCertificate(Path outputDirectory) throws IOException {
    try {
      new CertificateDirectory(outputDirectory).recordCertificate();
    } catch (CertificateException invalid) {
      throw new CommandException(
          ExitCode.USAGE,
          "Cannot record the replaced certificate: " + invalid.getMessage(),
          invalid);
    }
  }

  /** Returns the validity with which {@code certificate} was issued, in whole days. */
  public static Duration computeValidity(X509Certificate certificate) {
    Duration validity =
        Duration.between(
            certificate.getNotBefore().toInstant().plus(CLOCK_SKEW),
            certificate.getNotAfter().toInstant());
    return Duration.ofDays(Math.max(1, validity.plusHours(12).toDays()));
  }

  /** Returns the host names and IP addresses of {@code certificate}. */
  public static List<String> listHosts(X509Certificate certificate) throws CertificateException {
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    return names == null
        ? List.of()
        : names.stream()
            .filter(
                name ->
                    Set.of(GeneralName.dNSName, GeneralName.iPAddress).contains(name.getFirst()))
            .map(name -> (String) name.get(1))
            .toList();
  }

  /** Reads {@code ca.key}, and refuses it unless {@code authority} verifies its signatures. */
  private PrivateKey readMatchingKey(X509Certificate authority) throws IOException {
    try {
      PrivateKey key =
          Pem.parsePrivateKey(Files.readString(directory.resolve(KEY_FILE)), authority);
      Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
      signature.initSign(key);
      byte[] signatureBytes = signature.sign();
      signature.initVerify(authority.getPublicKey());
      if (!signature.verify(signatureBytes)) {
        throw new SignatureException(
            "%s does not match the first certificate in %s"
                .formatted(KEY_FILE, TlsCredentials.AUTHORITIES_FILE));
      }
      return key;
    } catch (GeneralSecurityException failure) {
      throw createUnusableAuthorityError(failure);
    }
  }

  private CommandException createUnusableAuthorityError(Exception cause) {
    return new CommandException(
        ExitCode.USAGE,
        "Cannot use the authority in " + directory + ": " + cause.getMessage(),
        cause);
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Name issuer, X500Name subject, PublicKey key, Instant expiry)
      throws IOException, GeneralSecurityException {
    BigInteger serialNumber = new BigInteger(127, new SecureRandom());
    return new JcaX509v3CertificateBuilder(
            issuer,
            serialNumber,
            Date.from(Instant.now().minus(CLOCK_SKEW)),
            Date.from(expiry),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static ExtendedKeyUsage getKeyPurposes(Role role) {
    return role == Role.SERVER
        ? new ExtendedKeyUsage(
            new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth})
        : new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth);
  }

  private static GeneralNames createAlternativeNames(List<String> hosts) {
    return new GeneralNames(
        hosts.stream()
            // TLS clients remove the final dot of an absolute name before they compare it.
            .map(host -> host.replaceFirst("\\.$", ""))
            .distinct()
            .map(
                host ->
                    new GeneralName(
                        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new));
  }

  private static String signCertificate(X509v3CertificateBuilder certificate, PrivateKey key)
      throws IOException, OperatorCreationException {
    return Pem.format(
        "CERTIFICATE",
        certificate
            .build(new JcaContentSignerBuilder(SIGNATURE_ALGORITHM).build(key))
            .getEncoded());
  }

  private static String formatKey(KeyPair keys) {
    return Pem.format("PRIVATE KEY", keys.getPrivate().getEncoded());
  }
}
