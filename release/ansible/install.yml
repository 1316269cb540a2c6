# Installs a deployment on its machines, or brings them up to date. See docs/ansible.md.
- ansible.builtin.import_playbook: machines.yml

- name: Install Insitu
  hosts: insitu
  become: "{{ insitu_become | default(true) }}"
  any_errors_fatal: true
  gather_facts: false
  roles: [insitu]
