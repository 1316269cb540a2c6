#!/usr/bin/env bash
# Runs Maven. On a machine without it, this first downloads a fixed version into ~/.m2.
set -euo pipefail

version=3.9.11
sha512=bcfe4fe305c962ace56ac7b5fc7a08b87d5abd8b7e89027ab251069faebee516b0ded8961445d6d91ec1985dfe30f8153268843c89aa392733d1a3ec956c9978
url=${MAVEN_ARCHIVE_URL:-https://archive.apache.org/dist/maven/maven-3/$version/binaries/apache-maven-$version-bin.tar.gz}
home=$HOME/.m2/wrapper/apache-maven-$version

if command -v mvn >/dev/null; then exec mvn "$@"; fi
if [[ ! -d $home ]]; then
  echo "mvnw: downloading Maven $version" >&2
  mkdir -p "${home%/*}"
  partial=$(mktemp -d "$home.XXXXXX")
  trap 'rm -rf "$partial"' EXIT
  curl -fsSL "$url" -o "$partial/maven.tar.gz"
  sha512sum --check --quiet <<<"$sha512  $partial/maven.tar.gz"
  tar -xzf "$partial/maven.tar.gz" -C "$partial"
  mv "$partial/${home##*/}" "$home"
  rm -rf "$partial"
fi
exec "$home/bin/mvn" "$@"
