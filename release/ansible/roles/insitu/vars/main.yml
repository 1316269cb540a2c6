# A relative path starts where the playbook was called, and not at the playbook.
insitu_folder: "{{ [lookup('env', 'PWD'), insitu_deployment] | path_join }}"
insitu_release: "{{ [lookup('env', 'PWD'), insitu_archive] | path_join }}"
insitu_state: "{{ insitu_root }}/var/lib/insitu"
insitu_all: "{{ hostvars.localhost.insitu_listed }}"
insitu_coordinators: "{{ insitu_all.nodes | rejectattr('site') | list }}"
insitu_authority: "{{ (insitu_state ~ '/https-authority.pem') if insitu_all.scheme == 'https' else omit }}"
insitu_tries: "{{ (insitu_patience_seconds | int / 2) | int }}"
